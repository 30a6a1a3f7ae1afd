# Telling a pause from a freeze on noisy machines

## Problem

On [48 virtual machines](main-job-at-scale.md#faults-on-48-machines), 111 to 185 chains a minute replaced a healthy member for an unanswered ping, against 0 to 2 in 0.4.0. A machine that pauses for some tens of milliseconds
also fails the leader's probe, and then loses all of its 15 chains at once. Until it answers, nothing tells it from a frozen one. So only a longer timeout makes such changes rarer, and a real freeze pays for it.

The probe's timeout already followed the median node's response times. That finds overload, but the median node does not pause.
