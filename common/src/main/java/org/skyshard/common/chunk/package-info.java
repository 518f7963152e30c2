/** The interfaces through which the executor reads tables. */
package org.skyshard.common.chunk;
