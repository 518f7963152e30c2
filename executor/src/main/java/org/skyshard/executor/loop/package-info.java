/** Generated Vector API loops: their instructions, their bytecode, and their compilation in the background. */
package org.skyshard.executor.loop;
