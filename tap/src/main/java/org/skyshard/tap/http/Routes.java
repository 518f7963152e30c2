package org.skyshard.tap.http;

/** A group of related routes. */
public interface Routes {
    void addRoutes(Router router);
}
