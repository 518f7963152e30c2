/** The release catalog: staging, publishing, pinning, dropping and replication. */
package org.skyshard.cluster.release;
