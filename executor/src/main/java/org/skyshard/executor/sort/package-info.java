/** Sorting, top-N and LIMIT. */
package org.skyshard.executor.sort;
