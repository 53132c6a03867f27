# Keeping the cores of timed tests awake

- About: why timed tests failed on a host that seemed calm, and what cured it
- State: current
- Commit: 787d9f05
- Test: `TestThousandsConnectToANewProcess`, `TestCallsThatWaitInVainDelayNoOthers`

## The problem

Two runs of CI failed `TestThousandsConnectToANewProcess` and `TestCallsThatWaitInVainDelayNoOthers`, and reported that the host had stolen 5 to 15% of the CPU. The [wait for a calm machine](waiting-for-a-calm-machine.md) had spent 70 s of its 20 minutes.

We first guessed that the product had become slower. But in turn with it, 6069996 failed both tests in the same way, twice of twice.

The report misled us. It divided the stolen time by the time of all 32 cores, idle ones included. In 36 s of these tests the cores ran for 49 s and waited for the host for 148 s. That is 13% of the machine, but **75% of the time in which a core had work**. The probe for calm missed this too: a lone napping thread lost only 5 to 9%.

A virtual core with nothing to do gives its real core back. When a message arrives for it, it queues behind the host's other guests. A call passes through several threads, and paid that wait at each.

## Options

Both tests ran unchanged, with each option in turn, three times. Other work was still ending on the machine during the first turn and half of the second. The limits are 100 ms for any read, and 5 ms for the median `GET` beside calls in vain.

| cores | kept awake | turns that passed both | slowest read of the new process | median `GET` | stolen from busy cores |
| --- | --- | --- | --- | --- | --- |
| 16 | no | 0 | over 100 ms | 0.7 to 155 ms | 53 to 63% |
| 8 | no | 0 | 89 to over 100 ms | 3 to 106 ms | 49 to 58% |
| 16 | yes | 2 | 33 ms twice, and once over 100 | 0.6 to 6 ms | 3 to 28% |
| **12** | **yes** | **3** | **17 to 22 ms** | **0.4 to under 2 ms** | **1 to 6%** |
| 8 | yes | 2 | 81 to over 100 ms | 0.8 to 6 ms | 1 to 12% |
| 6 | yes | 2 | 80 to over 100 ms | 0.8 to 2 ms | 1 to 2% |

We had dismissed keeping cores awake, untried, as a waste. It does cost 12 cores for the quarter of an hour that the timed tests take. It changes no test: it gives them the cores that a real machine would.

With 16 other cores of the same machine busy, no option passed. Awake cores then lost 16 to 46% of their time, in gaps of up to 40 ms and more. So the timed tests still run alone.

## What changed

- `scripts/awake` runs a loop of the lowest priority on each core of a command.
- Awake cores always have work, so `/proc/stat` now shows how busy the host is. That replaces the napping threads of the probe for calm.
- The list of failures gives the stolen share of the busy cores' time. Smaller shares in older entries of this journal count idle cores too.

With that, a full run of CI at 74968952 passed. Its timed tests took 18 minutes, of which two were waits for calm.

The same wait falls on real users of a crowded host. A node does not spin to avoid it, since that would take a core from its neighbours all day.
