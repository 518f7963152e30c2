/** The values of geometry columns: their text forms, and the functions of them. */
package org.skyshard.common.geometry;
