# Updating pods

- About: evictions in place of a rolling update
- State: current
- Commit: 6f791ac9

A new image, applied while pod 0 was down, made Kubernetes 1.34 delete pod 2 as well, which left one replica of three. A rolling update of a `Parallel` StatefulSet heeds neither the other pods nor the disruption budget.

| option | what decided |
| --- | --- |
| `OrderedReady` | The first pod is not ready until three zones have one, so a region could not start. |
| `maxUnavailable: 1` | It needs a feature gate, and is dropped without one. |
| An operator | Another program to run, for one loop. |
| **`OnDelete`, and a script that evicts** | The budget that already guards drains decides, at the API server. A broken image stops after one pod. |

Only the last was built. `test/kubernetes/run` takes it through an update with a pod down, against real controllers.

A pod's name now ends in its zone. A member keeps its zone, since replicas were placed by it, so a pod that comes back empty in another must be a new node.
