# Clients connect here first, and then learn the nodes' own addresses.
apiVersion: v1
kind: Service
metadata:
  name: waypoint
spec:
  ports:
    - {name: clients, port: 7379}
    - {name: https, port: 7381}
---
# Nodes find each other here. None is ready until they have.
apiVersion: v1
kind: Service
metadata:
  name: peers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  ports:
    - {name: peers, port: 7380}
