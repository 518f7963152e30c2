/** Authentication of users and operators. */
package org.skyshard.tap.security;
