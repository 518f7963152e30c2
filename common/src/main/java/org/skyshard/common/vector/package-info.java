/** Column vectors and batches, with their builders and serialization. */
package org.skyshard.common.vector;
