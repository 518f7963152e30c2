/** The functions and casts of arrays, and UNNEST. */
package org.skyshard.executor.array;
