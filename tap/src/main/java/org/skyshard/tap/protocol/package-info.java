/** TAP, UWS and VOSI. */
package org.skyshard.tap.protocol;
