/** Background tasks and thread utilities. */
package org.skyshard.cluster.concurrent;
