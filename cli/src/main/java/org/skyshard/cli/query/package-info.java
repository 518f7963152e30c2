/** The query and user commands. */
package org.skyshard.cli.query;
