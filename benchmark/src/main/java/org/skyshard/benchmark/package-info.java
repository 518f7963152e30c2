/** The survey day benchmark. */
package org.skyshard.benchmark;
