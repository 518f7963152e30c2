/** The certificates with which nodes authenticate each other. */
package org.skyshard.cluster.security;
