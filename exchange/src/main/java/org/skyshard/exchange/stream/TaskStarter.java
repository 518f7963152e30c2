package org.skyshard.exchange.stream;

import java.util.function.Consumer;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;

/** Starts tasks on this node. */
public interface TaskStarter {
    /** Returns the action that cancels the task. The listener must not block; it is called by one thread at a time. */
    Runnable startTask(TaskRequest request, Consumer<TaskEvent> listener);
}
