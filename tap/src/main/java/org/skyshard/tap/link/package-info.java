/** Signed links, with which clients read the row groups of a result from the workers. */
package org.skyshard.tap.link;
