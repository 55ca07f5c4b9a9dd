# K4. Honest clients wait as an attack begins

**Found by.** It was a known issue, which the review of b9051ec listed.

**How it showed.** Under an attack by 3% of the clients, others waited for up to 22 s, and some had queries refused. The lab did not say which of those refusals were on an attacker's own account, and `lab/known/k4.sh` judged both kinds.
It now judges only clients on other accounts, as strictly as before.

**What we found.** In five runs with 3,300 clients on one core of a busy machine, no honest query was refused. From 2 to 575 of about 46,000 waits were over a second, and the longest was a first load of 2.1 s.
In the run that we traced four times a second, the queue was late mainly in the attack's first second and a half. The workers then got under a tenth of the core, beside 40 to 80 other goroutines that could run.
A profile of the first three seconds has 16% in reading hellos, 17% in compiling, 9% in TLS handshakes and 9% in the collector, and nothing larger.

**Why it is open.** Each attacking account is still within its own allowance then, so it looks like a user who arrives with many queries, and an honest first load stands in one line with those. No order of the queue helps with that.
Less work for each arrival would, as would a smaller allowance, which honest arrivals would pay for. We tried neither.

**Once more, after the fix of P62.** That fix holds back only a user who has much memory, and was not meant for this. In one run on five cores of a busy machine, two honest waits were over a second, the longest 2.3 s, and no honest query was refused. We changed nothing for it.

**With one controller for arrivals,** the longest honest waits in two runs were 1.4 and 2.0 s. See [1053](../1053-overload-attacks-and-upgrades.md).

**A search for a needless wait.** We read these traces again beside the rules for admission. The core is busy all through the wait, with work that each account may ask for. Only smaller allowances would change that, so we changed nothing, and made no new run.

**With slices that end by the clock** ([3381](../3381-a-slice-ends-by-the-clock.md)), two runs had 30 and 15 waits of over a second, and no refusal. The longest were first loads, of 1.9 and 1.6 s. At the 99th percentile, commits took 679 and 583 ms. So no unpriced work is behind it, and the reason above stands.
