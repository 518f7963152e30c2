/** Result encoders. */
package org.skyshard.tap.format;
