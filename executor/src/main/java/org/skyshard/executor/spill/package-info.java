/** Memory accounting and temporary files for operators whose state exceeds memory. */
package org.skyshard.executor.spill;
