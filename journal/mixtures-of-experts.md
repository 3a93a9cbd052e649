# Mixtures of experts

## Problem

A model needs eight machines only if it is large. A token reads every active weight once, whatever the stage count, so
at 70 GB/s a dense 70B model in 8 bits gives one token per second, and a model with 3B active parameters about 20.
Release 0.4.3 refused every mixture of experts. Its weight format was a boolean, its MLP was hard-coded, and its model
families were string comparisons.

Figures are from three cores of a virtual Intel Xeon (AVX-512 VNNI), whose other cores ran other work. "Granite" is
ibm-granite/granite-3.1-1b-a400m-instruct, with 8 of 32 experts. The commits are 8f53708 and afca84e.

## Kernels

A batch's choices are sorted by expert, so each selected expert is read once. A row's result depends on no other row:
ties go to the lower expert, and a row adds its experts in the order of their scores.

| Option | Result |
|---|---|
| One tall matrix for all experts, and an expert kernel for each weight type | The prototype. Each new format needs a second kernel, which is compiled too. |
| **A table with each expert's ordinary product kernel and arguments** | Chosen. `Multiplication` gained a pointer to its first row, which routing writes. Any `WeightFormat` serves experts unchanged, and experts may differ in type. |
| A task for each panel of every expert | The prototype. With 8 of 128 experts, 94% of one token's tasks would be empty. A step now has `max_tasks`, and tasks only for as many experts as the batch can select. |

Granite's multipliers are float32 factors in the kernels. The prototype folded one into the bfloat16 weights, which is
exact only for a power of two. A factor of 1 changes no bit, so dense models keep their self-test digests. With release
0.4.3, 1,500 random configurations of the four dense families gave the same fingerprints, and SmolLM2-135M the same logits
in both formats. Experts and YaRN have digests of their own, in the fingerprints of only the models that use them.

## Agreement with transformers

The first test limited Granite's mean KL divergence on a chat prompt to 1e-4, since the prototype had 1e-5 on plain text.
It measured 0.011. That was no wrong formula: given transformers' input, each of the 24 layers has a relative error
below 4e-4 at every position. In layer 2, the first token's eighth and ninth router logits differ by 7e-6, and the
16-bit values of attention decide that tie the other way. That token is the attention sink, so its error of 2% reaches
every later position, where it flips further choices. Every chat prompt begins with it. The test therefore compares each
layer by itself. Float32 values would not remove such ties, only move them, so nothing was changed.

The other families and YaRN were compared on random weights only.

## Division into stages

The output head is small beside the weights that a layer stores, and large beside those that a token reads.

| Granite in 8 stages (computed) | Layers | Largest share of stored weights | Of active weights |
|---|---|---|---|
| Balance stored weights, as before | 3 each | 15.8% | 22.7% |
| **Minimize the larger of both shares** | 3 or 4, and 1 in the last | 16.0% | 15.4% |

Balancing only active weights would let a stage's memory grow without limit where dense and expert layers alternate.
For a dense model both shares are equal, so its division is unchanged.

## Cost model

A probe's positions are equal, so they select the same experts, and the linear model was that of a dense model with the
active weights. For 8 of 128 experts, a simulated pass of 32 positions takes 5 times its prediction, and a pass is overdue
at 4. Probes with different positions would have made the fixed cost look small, and so the chunks too (not built).

`PassCost` now has a term for the experts that a batch is expected to add, which starts from the probe's fixed cost and
the model's sizes, and is fitted like the others. Before any fitting, for 13 layers of Granite on English text (median
of 9 passes, one run):

| Milliseconds for positions | 1 | 2 | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|---|
| `checkpoint`, measured | 10.1 | 16.1 | 25.1 | 34.6 | 54.4 | 92.2 |
| Predicted | 11.3 | 18.5 | 28.9 | 40.8 | 53.7 | 114.1 |
| Without the term | 11.3 | 12.5 | 15.0 | 20.0 | 30.0 | 90.2 |
| `int8`, measured | 4.4 | 7.2 | 11.1 | 15.6 | 20.7 | 37.0 |
| Predicted | 5.1 | 8.4 | 13.1 | 18.5 | 24.5 | 52.9 |
| Without the term | 5.1 | 5.7 | 6.9 | 9.2 | 13.9 | 42.1 |

The term overestimates large batches, whose arithmetic hides the reading.

## Through HTTP

`benchmarks/model_serving.py stagewire --model ibm-granite/granite-3.1-1b-a400m-instruct --share-cores`, with three stages
and two entry nodes on the three cores. Each row is one run, at a load average of about 20 on 32 cores. No kernel was
tuned, and llama.cpp was not run beside it.

| Tokens/s | 1 stream | 16 streams | 1,000-token prompt | Retried 429s |
|---|---|---|---|---|
| `checkpoint`, `--max-tokens 192` | 30.2 | 81.5 | 323 | 29 |
| `int8`, `--max-tokens 64` | 46.0 | 160.7 | 723 | 0 |

With 64 tokens, the `checkpoint` run gave no result: one of the 16 streams ended before another had its first token.

`stagewire demo --config examples/granite.toml` passed in both formats. So did `stagewire chaos` with its 11 default faults
and `--pipelines 2 --streams 4 --prompt-tokens 100 --output-tokens 48 --seed 1`, a load chosen for three cores: 45 and 80
streams equalled the reference. Each demo took 90 s. Every stage's load hashes the whole file of 2.7 GB.

## Not done

- A row is quantized once for each of its experts, instead of once before it is copied.
- An expert's biases are stored, although no supported family has any.
