/** Access to an S3-compatible object store, directly and as a read-only file system. */
package org.skyshard.cluster.s3;
