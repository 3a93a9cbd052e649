# Actor lanes and dispatch

**Problem.** Every activation is an actor message, so the actor layer is paid for eight times per token. It must also
keep the order of a lane across reconnections, and report a reset at once.

**Dispatch.** A header is a cached envelope followed by one MessagePack body, and a remote message is dispatched inline
from the transport's callback. `python benchmarks/actor_overhead.py`, with no socket, in two runs on a busy 32-core
machine: a send took 0.45 to 0.52 µs and 0.67 to 0.69 µs, and a receive 0.78 to 1.08 µs and 1.18 to 1.24 µs. A queue and
a task for each actor would add an event loop iteration to every hop. That design was not built or measured.

Inline dispatch has one ordering hazard. The handler of a `call` is a task, which starts one iteration later, so the
next message would overtake it. An actor therefore counts as busy until that task has started.

**Reconnection.** Closing the old connection when a new one arrives is not enough: the old handshake can finish last,
even after the new connection has closed. Each connection starts with a dial number, and the receiver remembers the
highest one of each lane.

**Redial interval.** Exponential backoff would delay the loss report for a message to a crashed node, and with it the
failover. The interval is a constant 50 ms, and messages sent within it are queued.

**Generations.** A successor first took its predecessor's generation plus one. In the simulator, a holder that was
paused before its first commit had spread was seen at generation 0 and was really at 1. When it resumed, it tied with
its replacement and won on its epoch. A successor now takes at least generation 2.
