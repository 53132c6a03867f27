"""Once its first listed server is dead and drained, a new process cannot make the plain reads of Django's sessions.

CONTROL=1 leaves out the drain.
"""

import wp

from waypoint import Client, WaypointError
from waypoint._io import finish

with wp.dev(2, "--nodes", 4) as cluster:
    first, second = cluster.addrs()[:2]
    cluster.fault("kill us-east-1")
    if not wp.CONTROL:
        wp.run("drain", "us-east-1", "--dir", cluster.dir, may_fail=True)
        wp.wait_for(lambda: wp.Conn(second).do("WP.REGION", first)[1] is None, 30)
    try:
        with Client([first, second]) as cache:
            got = finish(cache._commands.run(["MGET", b"session"]))
    except WaypointError as error:
        got = error
wp.verdict(got == [None], "a miss", got)
