/** File access through one scheduler for each disk. */
package org.skyshard.common.io;
