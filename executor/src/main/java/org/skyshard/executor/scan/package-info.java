/** Runs the fragments of many queries over one slice, in one expression graph for each table. */
package org.skyshard.executor.scan;
