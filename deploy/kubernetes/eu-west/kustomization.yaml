resources: [../base]
namespace: waypoint-eu-west
configMapGenerator:
  - name: waypoint
    literals:
      - WAYPOINT_REGION=eu-west
      - WAYPOINT_JOIN=peers.waypoint-us-east.svc:7380,peers.waypoint-eu-west.svc:7380
