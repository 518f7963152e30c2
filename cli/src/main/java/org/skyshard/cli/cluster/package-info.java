/** Commands that start, inspect and stop a cluster. */
package org.skyshard.cli.cluster;
