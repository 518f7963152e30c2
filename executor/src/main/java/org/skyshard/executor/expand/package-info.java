/** Operators that emit each input row several times. */
package org.skyshard.executor.expand;
