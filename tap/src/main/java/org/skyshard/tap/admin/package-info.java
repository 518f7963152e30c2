/** The HTTP routes for operators. */
package org.skyshard.tap.admin;
