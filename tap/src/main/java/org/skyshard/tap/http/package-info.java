/** Routing and blocking request handling on Jetty. */
package org.skyshard.tap.http;
