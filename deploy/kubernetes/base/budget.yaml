# Any two nodes may hold two of a shard's three replicas.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: waypoint
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: waypoint}
