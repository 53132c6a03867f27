# A kill at the peak, on sixty machines

- About: why a machine's death at 4.4 million operations a second aborts bookings, and where nodes spend their time
- State: open
- Commit: 1ffc78c8

## The questions

The stand-in has one region and steady cores, so these need all sixty machines.

1. Which groups stop answering when a machine dies at the peak, and what do their nodes do meanwhile?
2. Which nodes hedge, repair and turn sessions away in a healthy minute?
3. Function by function, what do our nodes spend that the bare ones do not?
