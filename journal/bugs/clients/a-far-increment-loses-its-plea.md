# A far increment lost its plea to slow callers at home

- About: Django's `incr` from another region starved when calls at home took 20 ms
- State: fixed
- Test: `test_a_later_caller_does_not_end_an_earlier_ones_turn`

A caller of Django's `incr` that keeps losing sets a plea, and newcomers wait for it. On busy cores, `test_an_increment_from_afar_gets_its_turn` failed in four runs of five. A trace showed why. Two callers at home each lost for over 20 ms, and so pleaded too. All shared one key, and each deleted it on winning. The far caller needs its plea to stand for two round trips, and it stood for about 50 ms.

Now a plea holds the time at which its caller began. A caller replaces only a later caller's plea, and deletes only its own. Clocks that differ cost only fairness. With twelve busy loops on the same five cores, the test passed eight runs of eight; before, it failed the first.

A set of pleas was rejected without a trial: a dead caller's would last for as long as others renewed the key.
