# Runs against the targets

The last three sections cover later releases, and the others 0.3.0.

`benchmarks/targets.py`, on fresh 32-core AMD EPYC virtual machines unless a series says "shared". OLD is d8d7149 under the same
harness. Columns: cores, first token p50/p99 in ms, tokens/s, share of the roofline, share of 429s, and the case's own figure. Gaps
are p50/p99 in ms. `verify` passed unless a row says otherwise. Final `chat` runs measured 30 s, and fault runs had 7 faults of a kind.

## What went wrong in measuring

- The plan was three alternating runs of both versions for every row. One run of everything takes about 13 minutes for each
  version, and the scheduler changed until the last series. So only `chat` (series 4 to 6) and the no-delay cases have three
  alternating pairs. The final scheduler has 3 `chat`, 2 `clean-faults`, 1 `silent-faults` and 1 `late-join` run, and no OLD run beside them.
- Hosts differ more than commits do. Series 1 and 3 had 28% and 50% steal time. From series 4 on, each run records it.
- Two 8-pipeline cases side by side on 14 cores each are core-bound: `chat` uses about 20. Too few cores also spoiled `overload`
  (68% on 6, 93% on 12, a few commits later), and possibly `slow-links` (2) and `long-prompts` (10), which have no later run.
- A gap that spans a stream's next fault also counts under its previous fault. Series 4 interleaved entry node faults with stage
  faults, so its kill and silent figures include entry node gaps. Later series inject entry node faults first. The report is unchanged.
- The 429 share leaves out the warm-up. The initial burst of 120 prompts got at least one or two in each `chat` run that was examined.
- Never run here: `flapping.py`, and OLD for `mixed`, `max-prompts`, `long-prompts`, `overload`, `fast-stages`, `model-faults`,
  `late-join`, `long-context`, `equal-kv`, the mass faults and the hedge cases.

## The trade-off between first tokens and gaps

In `chat`, each longest gap that was examined hit a whole pipeline during a prompt. That fault-free gap also bounds the gaps of drains and
rolling replacements from below, which is why they are worse than OLD's. Shortening the token interval from 5/3 (series 4 to 6) to 3/2
(series 7) gave p99 gaps of 254, 185 and 187 ms against 227, 238 and 394, at p99 first tokens of 1.23 to 1.33 s against 1.13 to 1.54.
The hosts' steal time differed, so the gain is likely but not resolved.

## Runs

```
case            cores first token  tokens/s roof% 429%  figure
Series 1: df95d35, 28% steal time
chat               32  750/4859      960  63    0   gap 279/489; 133 rebalancing moves
kill               14  2212/13872    478  34  8.5   847/2033; FAILS resume (prompts of the initial burst waited 30-40 s)
silent-loss        14  2097/17044    476  31  9.1   1192/7746; FAILS resume
entry-kill         14  1760/8187     582  38    0   1454/5170; FAILS resume
entry-silent-loss  14  1749/7157     563  37  2.4   1537/4456; FAILS resume
no-delay-15        12  43/70        3447  50    0   0.59 of the floor
no-delay-120       12  54/98        4880  70    0   0.86 of the floor
first-token        10  261/324                      1.65 x the floor
Shared machine: f370a3d
small-chat (2)     14  290/893       370  97    0   gap 107/116
one-slow-stage      4  507/3570      201  85   19
multi-turn          6  246/2204      444  76    0   99.7% cached
slow-links          2  4487/15102    103  60  5.6   31 false hedges
slow-stages         1  7716/19366    4.0 105    0
kill (3)           14  329/1687      382  78  5.1   354/440
silent-loss (3)    14  361/1551      387  68    0   273/1065
Shared machine at a load average of 59: 75c9887
large-kv (2)        6  20159/20159    10   4    0   4 faults: 10053/23737; FAILS resume
hedge-relay         6  13915/23297    53   7   81   7.8% extra work; FAILS resume
overload (2)        6  2351/17334     85  24   87
Series 2: fc48aa3, 2% steal time; 5 stage faults, 3 entry node faults
chat               32  366/1378     1363  89    0   gap 149/193
kill               32  472/4639     1254  88    0   165/224
silent-loss        32  444/3551     1264  83    0   257/1055 (one stream exceeded the hedge budget)
entry-kill         32  372/1520     1399  92    0   250/510
first-token        32  185/213                      1.36 x the floor
no-delay-15        32  batch size 1, 2, 3, 4, default: 4358, 5048, 4840, 3513, 4518 tokens/s; 0.61, 0.75, 0.70, 0.54, 0.68 of the floor
Series 3: 24aebc7, 50% steal time; 5 faults
mass-loss          32  1971/9261     437  31  8.2   p90 4445, p99 4833
long-context       12  23036/41210    28  16   98   949/1702; FAILS resume
large-kv            6  -              13   3  100   11504/23582; FAILS resume
slow-links          2  6869/16771     42  31   58   88 false takeovers; FAILS resume
random-cut          9  5170/28589    135  20   19   6125/28441; FAILS resume
hedge-relay         6  4511/13064     81  11   11   6.0% extra work; FAILS resume
one-slow-stage      4  980/5160      129  53    0
long-prompts       10  13573/22911    59  28   96
overload            6  8626/18497    113  32   82   slowest refusal 1074 ms
max-prompts        10  1738/29314     51  30   26   2 of 4
fast-stages        10  231/1372      502  32    0
mixed              22  2646/23780    149  26   93   chat users 1100/8413, 23% 429
Series 4: 180d614, under 1% steal time
chat               32  330/1131     1419  93    0   gap 154/227
chat OLD           32  582/3012     1427  94    0   gap 98/115
clean-faults       32  318/1959     1339  90    0   kill 261/523, drain 152/228, rolling 162/221, entry 406/543
silent-faults      32  362/2260     1218  80  0.5   loss 434/737, pause 228/445, one-way 243/694, entry 512/851
mass-loss          32  331/1378     1172  83  6.1   p90 468, p99 806; rate 94%
mixed              22  755/22288     277  50   89   chat users 580/4010, no 429; 98% busy; 189 MiB
long-prompts       10  12419/14442   152  53   89   slowest refusal 58 ms
max-prompts        10  359/12094      94  83   10   3 of 4; 128 MiB
overload            6  601/7953      379  68   70   slowest refusal 31 ms
multi-turn          6  214/2024      495  84    0   99.5% cached
slow-stages         1  6574/7571     4.0 101    0
one-slow-stage      4  416/2379      208  88    0
slow-links          2  3022/9232     121  65    0   gap 824/1297; 9 moves
long-context       12  4290/11499    216  72  4.3   248/426
large-kv            6  1465/15483    142  29   16   3695/11889; 2095 MiB
only-kill           2  941/4142       84  57    0   2174/2500
only-silent         2  1246/16018     67  36  9.1   3307/3492
hedge-relay         6  5542/14940    119  16  4.2   0.4% extra work; one first token of the warm-up took 38 s
Shared machine: OLD
only-kill          14  767/12428      59  74    0   7380/7572
only-silent        14  848/11932      52  42    0   10482/10599
multi-turn         14  227/2884      529  90    0   87.1% cached
slow-stages        14  7684/16047    9.9 260    0   709 restarts, which produce tokens at the cost of prefill
one-slow-stage     14  407/2930      229  97    0
slow-links         14  12133/20254   146 105   42   gap 146/201
Series 5: 32d003b, under 1% steal time, but 4% in the first row
chat               32  339/1272     1402  92    0   gap 158/238
chat OLD           32  578/2874     1439  94    0   gap 99/119
clean-faults       32  331/2133     1335  89    0   kill 185/282, drain 188/256, rolling 150/215, entry 277/379
clean-faults OLD   32  547/3400     1323  92    0   kill 170/237, drain 159/184, rolling 120/137, entry 262/338
silent-faults      32  336/1812     1271  83    0   loss 241/444, pause 232/316, one-way 243/378, entry 336/588
model-faults       32  395/1829     1206  82    0   hang 252/341, error 162/244
no-delay-15        12  6768, 5193, 5026 tokens/s; floor 10669, 8388, 6212; Ray 4152, 4217, 3109
no-delay-15 OLD    12  6610, 5788, 5117; floor 9754, 7246, 6738; Ray 4212, 4304, 4057
no-delay-120       12  6678, 6511, 6728; floor 6398, 6999, 6528; Ray 3427, 3725, 3565
no-delay-120 OLD   12  5146, 5634, 5907; floor 6393, 8307, 7050; Ray 3991, 3928, 4080
first-token        10  198, 219, 181 ms; floor 148, 152, 155
first-token OLD    10  193, 194, 184 ms; floor 154, 150, 147
Series 6: c4cc414; steal time 9, 13, 11 and 6% in the first four rows, then under 3%
chat               32  368/1536     1316  86    0   gap 185/394
chat OLD           32  634/4836     1309  86    0   gap 117/217
silent-faults      32  416/2207     1178  77  0.6   loss 276/378, pause 266/336, one-way 284/782, entry 412/786
silent-faults OLD  32  693/4721     1172  80    0   loss 458/570, pause 432/541, one-way 427/509, entry 417/487
site-cut           16  584/2017      834   -  0.8   299/433; rate 85%
third-cut          16  541/2062      831   -  2.7   329/2838; rate 72%
random-cut         16  421/2164      852   -  0.4   3111/10594; rate 74%
large-kv           16  390/1734      363  68  3.2   1048/1251; 2462 MiB
fast-stages        10  373/1194      688  36    0
overload           12  320/1260      517  93   62   slowest refusal 36 ms
hedge-cpu           8  578/5077      522  68    0   0.0% extra work
kill, 78ddc20      32  542/9238      866  73    0   4285/12577
Series 7: f6d37c8 (the scheduler of 4958933); steal time 3, 7, 2, 5, 3, 4 and 0%
chat               32  365/1328     1405  92    0   gap 159/254
chat               32  376/1280     1394  91    0   gap 147/185
chat               32  322/1234     1450  94    0   gap 133/187
clean-faults       32  343/1952     1321  88    0   kill 168/198, drain 183/293, rolling 183/291, entry 247/369
clean-faults       32  347/1922     1334  90    0   kill 161/247, drain 151/224, rolling 149/207, entry 251/536
silent-faults      32  370/1829     1257  82    0   loss 255/422, pause 244/356, one-way 221/381, entry 343/553
late-join          16  396/3856      896  83    0   242/352
slow-links             stopped at the series' time limit, with no result
```

The roofline of the three cuts counts only the pipelines that one entry node sees, so their shares (114 to 119%) mean nothing.

## Too few cores, on the final scheduler

One run each at e33a1b3, with 3 faults, and with the whole cluster and its clients confined to 1 to 3 cores.

| Case | Cores | `resume` | Waits over 30 s |
|---|---|---|---|
| `kill` | 3 | FAILS | 6 of 125 streams, up to 42 s or more |
| `silent-loss` | 3 | FAILS | 2 of 125, up to 36 s |
| `random-cut` | 3 | FAILS | 2 of 138, up to 41 s |
| `large-kv` | 2 | FAILS | 7 of 46, up to 36 s or more |
| `long-context`, `hedge-relay`, `slow-links` | 3, 2, 1 | Passes | |

The 14 waits that were examined were all first tokens of prompts accepted in the first 7 s. The longest fault gap was 17 s.
The likely cause: each idle pipeline is priced alone at 16 MB/s, but in `kill` all eight together finished about 330 prompt
positions a second. This is not fixed. A lead is to price unconfirmed pipelines by the rate that the whole cluster achieves.

## Leads

- After an entry node's fault, the worst streams are taken over after 150 to 380 ms, and their token follows 90 to 390 ms later.
- `fast-stages` and `long-prompts` are probably bound by a stage's CPU time, 170 to 190 µs per position, which the roofline puts lower.
- The memory of `large-kv` was not traced.

It is partly a regression. On the same cores, d8d7149 passed `kill` and `silent-loss`, at 95 and 127 tokens/s against 51 and
39, and refused 85 to 88% of the requests against 29 to 44%. It failed `random-cut`, with first tokens of up to 88 s.

## Development versions of 0.4.0

These runs alternated with 0.3.0, and had 7 faults, or 3 slow stages, or one mass fault. All passed `verify`. Their gaps cover a touched stream's whole life, and
a cell is a median, with the range of three runs in brackets. The targets for fault gaps also ask for a p99 first token within 1.5 times the fault-free one.

| Fault | Target (ms) | Fault gap (ms) | First token p99 (s) | Tokens/s | The same three in 0.3.0 |
|---|---|---|---|---|---|
| Drain | 170 | 170 (150-189) | **2.1** | 1,399 | 220; 1.5; 1,336 |
| Rolling replacement | 170 | 167 (156-181) | 1.6 | 1,475 | 232; 2.4; 1,358 |
| Silent loss | 270 | 260 (243-305) | **2.9** | 1,328 | 304; 2.5; 1,266 |
| Pause | 270 | **273** (258-319) | **1.7** | 1,299 | 328; 1.5; 1,297 |
| One-way cut | 270 | **326** (305-2,637) | **2.2** | 1,292 | 359; 2.8; 1,226 |
| Hung stage | 270 | **319** (295-344) | **2.2** | 1,214 | 399; 2.5; 1,216 |
| Entry node lost silently | 350 | **496** (489-510) | 1.6 | 1,415 | 530; 1.7; 1,337 |
| A stage is 10 times slower | 1,500 | 905 (883-954) | 1.4 | 1,271 | |
| A stage stutters | 1,500 | 462 (450-474) | 1.5 | 1,397 | |
| 10% of the stages and an entry node vanish | 500 | 450 (402-456) | 1.6 | 1,176 | 774; 2.2; 1,177 |
| 2 of 6 pipelines cut off for 60 s, on 16 cores | 2,000 | **2,004** (1,703-2,082) | **3.1** | 970 | |

After the warm-up, only the table's last two cases refuse prompts: 8% (7% in 0.3.0) and 0.7%. Streams of a slow or stuttering stage have
the normal token time again after 3.4 and 3.5 s (p99; target 5 s). In a single pipeline, a spare replaces a stage that is
20 times slower after 7.0 s (6.4-7.6; target 15 s).

Beside the bursts of `mixed`, on 4 pipelines, `chat` users get their first token in 0.37 s (p50) and 3.6 s (p99), against
0.47 and 3.7 s in 0.3.0.

## d96573b against 0.4.3

Three alternating runs, which all passed `verify`.

| | Target | Measured | 0.4.3 |
|---|---|---|---|
| `chat`: tokens/s | | 1,480; 1,482; 1,481 | 1,501; 1,499; 1,506 |
| First token, p50 (ms) | 170 | **303; 287; 258** | 314; 289; 279 |
| First token, p99 (ms) | 600 | **919; 1,017; 1,205** | 1,204; 967; 1,102 |
| p99 of each stream's longest gap (ms) | 150 | **204; 173; 166** | 170; 164; 149 |
| CPU time for each hop (µs) | 0.65 of 0.4.3's | **248; 241; 226** | 264; 233; 234 |
| Fault gap of `kill` (ms) | 170 | **194; 209; 173** | 212; 180; 190 |
| Fault gap of `entry-kill` (ms) | 180 | **264; 352; 276** | 306; 430; 380 |

In the same period, `entry_cpu.py` gave 399, 425 and 442 µs for each token, on a shared machine with half of the CPU time stolen.

## 74a2bd8 against 0.4.3

[The manual](../docs/performance.md#one-machine) has the main figures. Steal time was under 1%. The last seven cases ran on a second
virtual machine, without 0.4.3. These are the figures that the manual omits, for seeds 9101 to 9103. "Other gap" is the p99 of the touched
streams' longest gaps outside the fault windows.

| Case | Fault gap, p50 (ms) | Other gap (ms) | First token, p50 (ms) |
|---|---|---|---|
| `kill` | 134; 128; 134 | 232; 247; 259 | 299; 282; 303 |
| 0.4.3 | 118; 128; 126 | 181; 200; 181 | 278; 286; 347 |
| `entry-kill` | 212; 152; 233 | 373; 215; 226 | 277; 281; 295 |
| 0.4.3 | 255; 253; 282 | 173; 172; 214 | 290; 298; 303 |
| `entry-silent-loss` | 253; 237; 306 | 395; 272; 266 | 295; 287; 333 |
| 0.4.3 | 387; 282; 365 | 402; 207; 186 | 357; 353; 356 |
| `drain` | 109; 113; 115 | 303; 286; 227 | 329; 290; 341 |
| `rolling` | 116; 117; 119 | 368; 347; 265 | 307; 302; 280 |
| `silent-loss` | 228; 217; 220 | 454; 274; 263 | 355; 304; 330 |
| `pause` | 219; 225; 224 | 362; 377; 272 | 294; 261; 288 |
| `one-way-cut` | 221; 223; 220 | 250; 190; 195 | 331; 310; 289 |
| `forward-hang` | 210; 205; 212 | 273; 278; 288 | 314; 320; 326 |
| `mass-loss` | 270; 292; 258 | 287; 492; 439 | 308; 326; 315 |

- Worse than 0.4.3 in every pair: `chat` makes 1.1 to 2.3% fewer tokens/s, and its median longest gap is 16 to 19 ms longer. The other gap is
  longer in eight of nine pairs. The causes were not traced.
- A stage fault case touches under 100 streams, so its p99 is its maximum. The p90 of `pause` is 253 to 266 ms, and that of `one-way-cut` 246 to
  263 ms. Their gaps of 603 and 573 ms were not traced.
- `entry_cpu.py` served 11,476 to 11,542 tokens/s with no error.
