/** The coordinator's services as the HTTP routes use them. */
package org.skyshard.tap.backend;
