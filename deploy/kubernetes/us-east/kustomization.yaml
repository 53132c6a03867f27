resources: [../base]
namespace: waypoint-us-east
configMapGenerator:
  - name: waypoint
    literals:
      - WAYPOINT_REGION=us-east
      - WAYPOINT_JOIN=peers.waypoint-us-east.svc:7380,peers.waypoint-eu-west.svc:7380
