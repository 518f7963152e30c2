/** Compiles ONNX models, and applies them to rows. */
package org.skyshard.executor.model;
