package org.skyshard.testing;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.IncompatibleThreadStateException;
import com.sun.jdi.Method;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.Event;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.event.StepEvent;
import com.sun.jdi.request.ClassPrepareRequest;
import com.sun.jdi.request.EventRequest;
import com.sun.jdi.request.EventRequestManager;
import com.sun.jdi.request.StepRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.skyshard.cli.cluster.LocalNode;

/**
 * Suspends threads of a node at chosen methods, so that a test can aim a crash or a hang without hooks in the product.
 * The node needs {@link #AGENT_OPTION}. Closing the debugger resumes all threads.
 */
public final class NodeDebugger implements AutoCloseable {
    public static final String AGENT_OPTION =
            "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0";

    private static final Duration EVENT_TIMEOUT = Duration.ofMinutes(1);

    private final VirtualMachine machine;
    private final EventRequestManager requests;
    private final List<ThreadReference> detachedThreads = new ArrayList<>();
    private ThreadReference suspendedThread;

    public NodeDebugger(LocalNode node) throws IOException, IllegalConnectorArgumentsException {
        AttachingConnector connector = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(candidate -> candidate.name().equals("com.sun.jdi.ProcessAttach"))
                .findFirst()
                .orElseThrow();
        Map<String, Connector.Argument> arguments = connector.defaultArguments();
        arguments
                .get("pid")
                .setValue(Long.toString(node.findProcess().orElseThrow().pid()));
        machine = connector.attach(arguments);
        requests = machine.eventRequestManager();
    }

    /**
     * Suspends each thread that enters the method. In a class that is not loaded yet, this takes effect only during
     * {@link #waitForBreakpoint}.
     *
     * @param method the name after {@code org.skyshard.}, such as {@code cluster.DiskWatchdog.writeProbe}
     */
    public void addBreakpoint(String method) {
        String className = "org.skyshard." + method.substring(0, method.lastIndexOf('.'));
        String methodName = method.substring(method.lastIndexOf('.') + 1);
        ClassPrepareRequest request = requests.createClassPrepareRequest();
        request.addClassFilter(className);
        request.putProperty("method", methodName);
        enableRequest(request);
        machine.classesByName(className).stream()
                .filter(ReferenceType::isPrepared)
                .forEach(type -> addBreakpoint(type, methodName));
    }

    public void removeBreakpoints() {
        requests.deleteAllBreakpoints();
        requests.deleteEventRequests(List.copyOf(requests.classPrepareRequests()));
    }

    /**
     * Resumes the last such thread, and returns once another, with a method named {@code caller} on its stack, is suspended.
     * Breakpoint hits of other callers do not extend the timeout.
     */
    public void waitForBreakpoint(String caller) throws InterruptedException, IncompatibleThreadStateException {
        resumeThread();
        long deadlineNanos = System.nanoTime() + EVENT_TIMEOUT.toNanos();
        while (true) {
            EventSet events = takeEvents(deadlineNanos, "breakpoint hit within " + caller);
            for (Event event : events) {
                if (event instanceof ClassPrepareEvent prepared) {
                    addBreakpoint(
                            prepared.referenceType(), (String) event.request().getProperty("method"));
                } else if (event instanceof BreakpointEvent breakpoint
                        && breakpoint.thread().frames().stream()
                                .anyMatch(frame ->
                                        frame.location().method().name().equals(caller))) {
                    suspendedThread = breakpoint.thread();
                    return;
                }
            }
            events.resume();
        }
    }

    /** Removes the breakpoints, and leaves the suspended thread so until the debugger is closed. */
    public void keepThreadSuspended() {
        removeBreakpoints();
        detachThread();
    }

    /** Leaves the suspended thread so until {@link #resumeAllThreads}, or until the debugger is closed. */
    public void detachThread() {
        detachedThreads.add(suspendedThread);
        suspendedThread = null;
    }

    /** Resumes the threads at breakpoints that {@link #waitForBreakpoint} has not returned for. Remove the breakpoints first. */
    public void resumeUnreportedThreads() throws InterruptedException {
        for (EventSet events; (events = machine.eventQueue().remove(200)) != null; ) {
            events.resume();
        }
    }

    public void resumeAllThreads() {
        resumeThread();
        detachedThreads.forEach(ThreadReference::resume);
        detachedThreads.clear();
    }

    /** Lets the suspended thread run until its method has returned. */
    public void finishMethod() throws InterruptedException {
        StepRequest request = requests.createStepRequest(suspendedThread, StepRequest.STEP_LINE, StepRequest.STEP_OUT);
        request.addCountFilter(1);
        enableRequest(request);
        suspendedThread.resume();
        long deadlineNanos = System.nanoTime() + EVENT_TIMEOUT.toNanos();
        while (true) {
            EventSet events = takeEvents(deadlineNanos, "return from the suspended method");
            if (events.stream().anyMatch(StepEvent.class::isInstance)) {
                return;
            }
            events.resume();
        }
    }

    private void resumeThread() {
        if (suspendedThread != null) {
            suspendedThread.resume();
            suspendedThread = null;
        }
    }

    /** Of overloaded methods, the one without variable arguments is chosen. */
    private void addBreakpoint(ReferenceType type, String methodName) {
        Method method = type.methodsByName(methodName).stream()
                .filter(candidate -> !candidate.isVarArgs())
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(type.name() + " has no method " + methodName));
        enableRequest(requests.createBreakpointRequest(method.location()));
    }

    private static void enableRequest(EventRequest request) {
        request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
        request.enable();
    }

    private EventSet takeEvents(long deadlineNanos, String expectedEvent) throws InterruptedException {
        long remainingMillis =
                Duration.ofNanos(deadlineNanos - System.nanoTime()).toMillis();
        // A timeout of 0 would wait indefinitely.
        EventSet events = remainingMillis > 0 ? machine.eventQueue().remove(remainingMillis) : null;
        if (events == null) {
            throw new IllegalStateException("no " + expectedEvent + " after " + EVENT_TIMEOUT);
        }
        return events;
    }

    @Override
    public void close() {
        try {
            machine.dispose();
        } catch (VMDisconnectedException _) {
            // The test has killed the node.
        }
    }
}
