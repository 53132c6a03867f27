# One region. An overlay gives it a namespace and its settings.
resources: [namespace.yaml, statefulset.yaml, services.yaml, budget.yaml]
labels:
  - pairs: {app.kubernetes.io/name: waypoint}
    includeSelectors: true
