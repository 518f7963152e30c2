/** The skyshard command. */
package org.skyshard.cli;
