/** The {@code skyshard release} commands. */
package org.skyshard.cli.release;
