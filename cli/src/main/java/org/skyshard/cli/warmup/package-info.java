/** The releases and random queries with which a node warms up its JVM. */
package org.skyshard.cli.warmup;
