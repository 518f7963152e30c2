/** The TAP service, result formats and the web console. */
package org.skyshard.tap;
