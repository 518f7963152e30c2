/** Console output, logging and argument conversion that all commands share. */
package org.skyshard.cli.terminal;
