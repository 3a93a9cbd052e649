"""OpenAI's Node SDK counts the logprobs of a stream's first chunk twice."""

import json

from tests.api.test_structured_output import create_state, render_events


def test_first_chunk_of_a_chat_stream_with_logprobs_has_only_the_role():
    events = render_events(create_state("chat"))[:2]
    first, second = (json.loads(event.data)["choices"][0] for event in events)
    assert [event.event_id for event in events] == [None, 0]
    assert (first["logprobs"], first["delta"]) == (None, {"role": "assistant"})
    assert len(second["logprobs"]["content"]) == 1 and "role" not in second["delta"]
