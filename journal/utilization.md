# One utilization figure

## Problem

From 4 to 28 clients on one pipeline, a token went from 22 to 140 ms, and the cluster was "Healthy". The two metrics that
autoscalers use for vLLM, waiting requests and KV usage, stayed at 0 and below 0.003.

## Options

| Figure | At a quarter of the throughput | Why not |
|---|---|---|
| Busy share of the devices | 100% for a model that batches | Small micro-batches and drafts fill any idle time. It cannot exceed 1. |
| Streams over the stream limit | 3% (1 of 29) | It is flat until the knee, and ignores prompts. |
| Streams over those that run at full speed | 26% | About 700% at the limit, whatever is offered. |
| **Work asked for over the throughput at the stream limit** | 25% | Chosen: it is linear in the arrivals. |

The first three follow from the cost model, and were not built. The chosen figure stays at 100% for clients that wait for
each answer, so the slowdown is a second input of `pipelines_needed`.

## Measurements

`benchmarks/utilization.py`: open-loop arrivals at a share of the throughput that 40 waiting clients had just achieved.
One pipeline, three runs, an AMD EPYC with 12 clusters on separate cores.

| Model; prompt + output tokens | 25% | 100% | 300% |
|---|---|---|---|
| Synthetic; 20 + 32 | 21 to 26 | 102 to 104 | 272 to 315 |
| Synthetic; 2,000 + 8 | 26 to 28 | 107 | 307 to 313 |
| SmolLM2-135M, two stages that share 3 cores; 20 + 32 | 11 to 13 | 60 to 121 | 301 to 412 |
| The same; 600 + 4 | 13 to 21 | 72 to 113 | 206 to 281 |

A stage that runs alone measures a pass with all 3 cores, so the costs promise twice the real throughput until both run at once.
With one core for each stage, one run on a noisy host gave 19% for 25%, and 75% for 100%.

## What failed

- Refused work counted each retry. Remembering refusals on each node was not enough: a simulated client that alternates
  between two entry nodes gave 605% for 300%. Nodes now exchange the 256 lowest hashes of their recent prompts, whose union
  is a uniform sample without duplicates.
- That gave 403%, because a prompt that was refused and then accepted counted twice. Accepted prompts are now in the sample.
- Dividing 30 s of demand by the present capacity showed 380% during a stall of the host, at about 40% of load. Both are
  now averaged over the same window.
- The slowdown read 3.2 for a measured 6.2, because the idle time included the heartbeats' waits at busy stages.

## A lost entry node

Its report expired after 3 s, and with it 30 s of its demand: a simulated load of 50% read 32% after the loss of one of
three nodes, which an autoscaler could act on. Each node now keeps the last report, and scales it by the part of the
window that precedes it. The same run reads 51 to 56%: the report counts in full until it expires.

## The expected size

A setting in the configuration would need a restart of every entry node for each step of an autoscaler, and an HTTP route
would let any API key silence an alert. So `stagewire resize` uses the cluster key. The count is pinned: if it only lowered
the peak, the machines that still run would raise it again before they are destroyed.
