/** The gRPC server and channels. */
package org.skyshard.cluster.rpc;
