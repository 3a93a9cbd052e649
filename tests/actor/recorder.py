"""An actor that records every call from the runtime."""

import asyncio

from stagewire.actor import Actor, ActorAddress, Message


class Number(Message):
    value: int
    delay_s: float = 0
    reply_to: ActorAddress | None = None


class Crash(Message):
    pass


class Unsupported(Message):
    pass


class Recorder(Actor):
    message_types = (Number, Crash)

    def __init__(self, node, actor_id):
        super().__init__(node.system, actor_id)
        self.node = node
        self.values, self.payloads, self.senders, self.losses, self.failures = [], [], [], [], []

    def receive(self, sender, message, payload):
        if isinstance(message, Crash):
            raise RuntimeError("secret prompt")
        self.values.append(message.value)
        self.payloads.append(payload)
        self.senders.append(sender)
        if message.reply_to:
            self.send(message.reply_to, Number(-message.value))

    async def handle_call(self, sender, message):
        self.receive(sender, message, None)
        await asyncio.sleep(message.delay_s)
        return Number(message.value + 1)

    def handle_loss(self, address, reason):
        self.losses.append((address, reason))

    def handle_failure(self, error):
        self.failures.append(error)

    def run_call(self, to, message, timeout_s=5, reply_type=Number):
        return self.node.process.run_until_complete(self.call(to, message, reply_type, timeout_s))


def start_recorder(node, actor_id="recorder"):
    return node.run(Recorder, node, actor_id)
