/** The {@code benchmark} command. */
package org.skyshard.cli.benchmark;
