/** A load test of real coordinators and metadata members against simulated workers. */
package org.skyshard.testing.scale;
