/** Types, column vectors, errors and sky geometry. */
package org.skyshard.common;
