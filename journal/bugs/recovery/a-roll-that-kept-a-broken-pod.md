# A roll kept a broken pod

- About: Kubernetes with a spare, after a bad change
- State: fixed
- Commit: 8691164a

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** In a region of four pods, a bad setting was rolled to one, which then failed at each start. The operator mended the setting and ran `roll` again. It waited for good, with the region at two copies.

**Cause.** An earlier fix has a spare unready while a holder is absent. With two pods unready, the disruption budget refuses to evict either.

**Fix.** `roll` deletes an outdated pod that is unready and whose container does not run, unless the pod has changed since it looked. The budget's `AlwaysAllow` was rejected: it would also let go of a running node that is unready, whose data the others may need.

**Test.** `test/kubernetes/run`.

**Cost.** Whoever runs `roll` needs the right to delete pods in that case.
