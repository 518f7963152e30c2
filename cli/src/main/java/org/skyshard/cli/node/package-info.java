/** Commands that run one node, and the supervision of its JVM. */
package org.skyshard.cli.node;
