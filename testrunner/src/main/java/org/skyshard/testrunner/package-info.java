/** Runs the test classes of all modules from one queue, each in its own JVM. */
package org.skyshard.testrunner;
