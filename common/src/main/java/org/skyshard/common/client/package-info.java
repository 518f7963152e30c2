/** A TAP client that needs only the JDK. */
package org.skyshard.common.client;
