"""The scheduler's thresholds. docs/scheduler.md and the pages that it links have the rules that they belong to."""

from stagewire.pipeline.cost import REPLAY_SHARE
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S, MAX_TOKEN_WAIT_S

# Timers and bounds
CHECK_INTERVAL_S = 0.1  # The unit of all polling: of streams, of silence and of waiting admissions.
STEADY_CHECK_INTERVAL_S = 0.5  # Of a stream that advances, while no pipeline changes its state.
TICK_DELAY_WEIGHT = 1 / 8  # Of the latest tick, in the mean delay that shows this node to be starved.
STARVED_LAG_S = CHECK_INTERVAL_S / 2  # Of this node's timers.
BATCH_ITERATION_COUNT = 8  # A starved node takes a batch once in this many iterations of its event loop.
MIN_SLOT_TOKENS = 6  # Tokens are worth delaying to a common slot if that many would share one.
MAX_BATCH_INTERVAL_S = 6.0
CREDIT_INTERVAL_S = 1.0
CREDIT_TOKENS = 512
STATUS_TIMEOUT_S = 5.0  # A first stage whose status is this late is unreachable.
RETIREMENT_TIME_S = 60.0  # A pipeline that was absent for this long is not expected to return.
LINK_CHECK_TIMEOUT_S = 5.0  # A timeout only repeats the check, so a node that is starved of CPU keeps a usable link.
LINK_RETRY_INTERVAL_S = 0.25
MAX_RECENT_FAILOVERS = 4096
MAX_PREFIX_COUNT = 300_000  # A turn adds two hashes and a new prompt about eight, so these last a quarter of an hour.

# Admission
MAX_ADMISSION_WAIT_S = 5.0
MAX_RELEASE_WAIT_S = 0.5  # For a status that shows the KV blocks of a finished request as free.
MAX_PREFIX_WAIT_S = 2.0  # For the stages to confirm a cached prefix.
WAITING_COUNT_TIMEOUT_S = 1.0  # For another entry node's count of waiting positions, during an outage.
RESERVE_FRACTION = 0.1  # Of a limit. Only callers below their fair share may use it.
MAX_PROMPT_TOKENS = 2**23  # In all the requests that one entry node drives: at most 320 MiB as Python integers.
MAX_SLOWDOWN = 3  # For a pipeline that is slower than that: the most streams for each of its stages.
RECOVERY_TIME_S = 15.0  # Lost pipelines count towards the stream limit for this long, in which most are regrouped.
MAX_RECOVERY_LOAD = 2.0  # As a multiple of the limit of those that remain.
MAX_FIRST_TOKEN_TARGET_S = 15.0
MIN_QUEUE_SHARE = 0.1  # Of a prompt's time to its first token: a queue that it always accepts.
MAX_FILLED_SHARE = 1 / 4  # Of the pipelines, for prompts that need their links for over 30 s. Others need room too.
MAX_SHARED_OWN_TIME_S = 0.85 * MAX_QUEUE_TIME_S  # An input's own part of the queue limit, so that any length fits.
MAX_PAUSED_TOKEN_TIME_S = MAX_TOKEN_WAIT_S * (1 - REPLAY_SHARE)  # Replays leave tokens only that share of a stage.
# The seconds for a position and for a token of a model that no pipeline has measured, without and with real weights.
MIN_UNMEASURED_COST = (0.004, 0.02)
MIN_UNMEASURED_BLOCKING_COST = (0.02, 0.1)

# Routing
HORIZON_TOKENS = 32  # Later tokens that a choice prices. One wait is noticed more than the same time spread out.
LONG_WAIT_S = 1.0  # A prompt's longer wait is priced by its square, so long prompts get the fast links.
PREFERRED_WAIT_FACTOR = 3 / 4  # Outweighs the differences between entry nodes' views, but not another long prompt.
SAMPLE_SIZE = 12  # The pipelines that a choice estimates, as in Sparrow, and the unused ones that a tick checks.
GUEST_STREAM_COUNT = 2  # Added to the load of a pipeline outside the node's home range. One would break only ties.
MAX_HOME_SLOWDOWN = 5 / 4  # Of the token time, for the sake of the home range.
REMOTE_COST_FACTOR = 2.0  # A request leaves its entry node's site once that would cost it this many times as much.
RATE_AVERAGING_TIME_S = 2.5

# KV copies
STANDBY_CANDIDATE_COUNT = 5  # Bounds each stage's connections, whatever the size of the cluster.
MAX_COPY_COST_SHARE = 1 / 16  # Of a replay's time, for all copies after the first.
MAX_SECOND_COPY_COST_SHARE = 1 / 4  # For a long context, whose replay would be a long pause.
BASE_COPY_COUNT = 2  # One at another site, and one nearby.
MAX_STANDBY_SILENCE = 4  # In silence timeouts. A standby that is briefly silent keeps its copies.
REBALANCE_DELAY_S = 5.0  # A large copy moves only once the reason has lasted this long.
MAX_LOCATION_COUNT = STANDBY_CANDIDATE_COUNT + 3  # A pipeline, its standbys, and the most recent of those before them.

# Hedges and moves
SILENCE_FACTOR = 2  # A pipeline is silent after this multiple of the longest silence that it has recently ended.
PEAK_HALF_LIFE_S = 10.0
OVERDUE_TOKEN_FACTOR = 3 / 2  # Of the token time without prefill.
HEDGE_BURST = 3  # For each stream, because faults can follow each other closely.
HEDGES_PER_TOKEN = 1 / 200  # A hedge that fails costs a few tokens' work, so hedges add at most 2%.
MIN_EVIDENCE_S = 1.0  # A comparison of two pipelines must hold for this long, to outlast noise.
EVIDENCE_RING_TIMES = 10  # Added to that before a move.
URGENT_EVIDENCE_S = 0.25  # Replaces `MIN_EVIDENCE_S` for a request that a fault has interrupted.
CROWDING_RATIO = 5 / 4  # Of two pipelines' stream counts and token times, at which an interrupted stream moves on.
ESTIMATE_ERROR = 1 / 4  # The relative error of two pipelines' measured rates, which an input's move must also gain.
REGROUPING_TIME_S = 6.0  # After a loss of most pipelines, a stream waits this long for a regrouped one with room.
DISCOVERY_TIME_S = 2.0  # A new entry node hears of all pipelines within this time of the first.
REGROUPING_SPREAD_S = 1.0  # The pipelines of one regrouping are ready within this time of each other.
MAX_SURVIVOR_LOAD = 4  # Of a pipeline's stream limit. Its tokens then still come sooner than a regrouping ends.
MAX_REGENERATION_TIME_S = 5.0  # A shorter one does not justify asking every pipeline for a lost node's tokens.

# Faults that a request may cause
CACHE_BYPASS_FAILURE_COUNT = 3
MAX_FAILURE_COUNT = 5  # Consecutive attempts that failed at one position.
MAX_SCATTERED_FAILURE_COUNT = 20  # At any positions, while no attempt starts later than the previous one.
MAX_LOST_ATTEMPT_SHARE = 1 / 4  # Of the stall timeout, so that only repeated losses end a long input.
ISOLATION_CRASH_COUNT = 2  # From then on, the request runs beside as few others with as many as possible.
MAX_CRASH_COUNT = 4  # Of one stage index.
CRASH_DETECTION_TIME_S = 4.0  # By then, membership suspects a process that has ended.
MASS_LOSS_COUNT = 2  # Pipelines that lose several members at one time. Two requests could do that to one.
MIN_DEFERRAL_S = 0.5  # For each rank after an outage, in which the other entry nodes open their attempts.
MAX_DEFERRAL_S = 2.0  # For each rank, while those attempts have no token.

# Requests without a client
RECONNECT_TIME_S = 2.0  # A stream keeps its attempt for this long, in case its client resumes.
MAX_DETACHED_PER_USER = 128  # On one entry node.
# For all users. Each costs its group about as much CPU time as a stream without its tokens.
MAX_DETACHED_PER_NODE = 512
MIN_DETACHED_TIME_S = 10.0  # For which both limits spare a request, because a load balancer may be restarting.

# A change of model
MAX_FIRST_TOKEN_RATIO = 2.0  # `[model]` is full once its first token takes this multiple of `[previous_model]`'s.
STAGE_RESTART_TIMEOUT_S = 10.0
FIRST_REPLACEMENT_TIMEOUT_S = 45.0  # Below the 60 s for which clients and load balancers wait for a response's headers.
RELAY_TIMEOUT_S = 2.0  # Below the timeout of the draining node's own call.
