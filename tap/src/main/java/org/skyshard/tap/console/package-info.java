/** The web console and its JSON endpoints. */
package org.skyshard.tap.console;
