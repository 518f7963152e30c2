/** The files of archived releases, in an object store or a shared file system. */
package org.skyshard.cluster.archive;
