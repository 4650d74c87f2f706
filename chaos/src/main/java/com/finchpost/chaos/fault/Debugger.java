package com.finchpost.chaos.fault;

import static java.util.Objects.requireNonNull;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.Method;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.Event;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.EventRequest;
import java.io.IOException;

/** Sets {@link Breakpoint}s in one JVM through its debug agent, so that the product needs no hooks. */
final class Debugger {
    private final VirtualMachine machine;

    /** Stays attached until the process exits. */
    Debugger(long pid) throws IOException {
        AttachingConnector connector = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(candidate -> candidate.name().equals("com.sun.jdi.ProcessAttach"))
                .findFirst()
                .orElseThrow();
        var arguments = connector.defaultArguments();
        requireNonNull(arguments.get("pid")).setValue(Long.toString(pid));
        try {
            machine = connector.attach(arguments);
        } catch (IllegalConnectorArgumentsException e) {
            throw new IllegalArgumentException(e);
        }
        Thread.ofPlatform().daemon().name("debugger-" + pid).start(this::readEvents);
    }

    synchronized Breakpoint setBreakpoint(Breakpoint.Location location) {
        var breakpoint = new Breakpoint(location);
        var classLoad = machine.eventRequestManager().createClassPrepareRequest();
        classLoad.addClassFilter(location.className);
        enableRequest(classLoad, breakpoint);
        machine.classesByName(location.className).stream()
                .filter(ReferenceType::isPrepared)
                .forEach(type -> requestBreakpoint(type, breakpoint));
        return breakpoint;
    }

    private void requestBreakpoint(ReferenceType type, Breakpoint breakpoint) {
        Method method = type.methodsByName(breakpoint.getLocation().methodName).getFirst();
        enableRequest(machine.eventRequestManager().createBreakpointRequest(method.location()), breakpoint);
    }

    private static void enableRequest(EventRequest request, Breakpoint breakpoint) {
        request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
        request.putProperty(Breakpoint.class, breakpoint);
        request.enable();
        breakpoint.runOnRelease(request::disable);
    }

    private void readEvents() {
        try {
            while (true) {
                handleEvents(machine.eventQueue().remove());
            }
        } catch (InterruptedException | VMDisconnectedException _) {
            // The process has exited.
        }
    }

    private synchronized void handleEvents(EventSet events) {
        Event event = events.isEmpty() ? null : events.iterator().next();
        if (event == null
                || event.request() == null
                || !(event.request().getProperty(Breakpoint.class) instanceof Breakpoint breakpoint)) {
            events.resume();
        } else if (event instanceof ClassPrepareEvent loaded) {
            requestBreakpoint(loaded.referenceType(), breakpoint);
            events.resume();
        } else {
            breakpoint.markReached();
            breakpoint.runOnRelease(events::resume);
        }
    }
}
