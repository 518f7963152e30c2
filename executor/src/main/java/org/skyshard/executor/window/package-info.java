/** Window functions. */
package org.skyshard.executor.window;
