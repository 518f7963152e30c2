package org.skyshard.tap.http;

import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Settings common to all requests.
 *
 * @param publicUrl the base URL that clients use; if absent, each request's own scheme and Host header
 * @param temporaryDirectory holds the uploaded files of running requests
 */
public record RequestSettings(@Nullable URI publicUrl, Path temporaryDirectory, long maxUploadBytes) {}
