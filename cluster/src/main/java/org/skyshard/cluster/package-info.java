/** RPC, metadata, leases, placement and repair. */
package org.skyshard.cluster;
