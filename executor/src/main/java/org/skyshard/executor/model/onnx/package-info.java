/** Reads ONNX files in place, within a memory limit. */
package org.skyshard.executor.model.onnx;
