/** Convoys and lookups. */
package org.skyshard.worker;
