/** Tests on clusters of real processes. */
package org.skyshard.testing;
