# Prints compare.sh's results, files named MEASURE.SIDE.ROUND.json, as a Markdown
# table: the median of the rounds, with the lowest and highest in brackets.

def median: sort | .[length / 2 | floor];
def show: if . >= 100 then round else (. * 100 | round) / 100 end;
def cell: if length == 0 then "" else "\(median | show) (\(min | show) to \(max | show))" end;
def p99: .latency.booking.p99_ms;

[inputs | .name = (input_filename | split("/") | last | split(".") | .[:2] | join("."))] as $runs
| def values($name; f): [$runs[] | select(.name == $name) | f];
  def row($title; $a; $b):
    select($a + $b != [])
    | "| \($title) | \($a | cell) | \($b | cell) | \(if $a != [] and $b != [] and ($b | median) > 0 then ($a | median) / ($b | median) * 1000 | round / 1000 else "" end) |";
  def sides($title; $name; f): row($title; values($name + ".waypoint"; f); values($name + ".valkey"; f));
  def stock($title; $nodes; f): row("stock clients, \($nodes) nodes against nine: \($title)"; values("stock-\($nodes).waypoint"; f); values("stock-9.valkey"; f));
  def tokens($title; $suffix; f): row($title; values("token-kept\($suffix).waypoint"; f); values("token-dropped\($suffix).waypoint"; f));

  "| measure | Waypoint | Valkey | ratio |", "| --- | --- | --- | --- |",
  sides("operations per server CPU-second at peak"; "peak"; .ops_per_server_cpu_s),
  sides("peak, operations a second"; "peak"; .ops_per_s),
  sides("unpipelined: operations per server CPU-second at peak"; "unpipelined"; .ops_per_server_cpu_s),
  sides("unpipelined: peak, operations a second"; "unpipelined"; .ops_per_s),
  ((3, 9) as $nodes | stock("operations per server CPU-second"; $nodes; .ops_per_server_cpu_s), stock("booking p99, ms"; $nodes; p99)),
  sides("rate for the next four rows"; "healthy"; .ops_per_s),
  sides("booking p50, healthy, ms"; "healthy"; .latency.booking.p50_ms),
  sides("booking p99, healthy, ms"; "healthy"; p99),
  sides("booking p99, 5 s around a 2 s pause, ms"; "paused"; .around_faults | p99),
  sides("booking p99, 5 s around a kill, ms"; "killed"; .around_faults | p99),
  (range(100000; 700000; 100000) as $rate | sides("booking p99 at \($rate) a second, ms"; "curve-\($rate)"; p99)),
  ({sound: "no partial fault", stutter: "a stuttering node", slow: "a slow machine", silence: "silent connections"}
    | to_entries[] | .value as $title | sides("booking p99 with \($title), ms"; .key; p99)),
  sides("booking p99, six regions, ms"; "regions"; p99),
  sides("reads that waited over 1 ms for their token, one region, %"; "healthy"; .percent_waited // empty),
  sides("the same, six regions, %"; "regions"; .percent_waited // empty),
  sides("first read after a change of region, p99, ms"; "regions"; .latency.read_after_region_change.p99_ms),
  sides("write visible in its region, p99, ms"; "healthy"; .latency.visible_in_region.p99_ms),
  sides("the same, six regions"; "regions"; .latency.visible_in_region.p99_ms),
  sides("write visible in other regions, beyond the one-way delay, p99, ms"; "regions"; .latency.visible_across.p99_ms),
  (values("commands.waypoint"; .cases | map(.case))[0] // [] | .[] as $case | ($case | ltrimstr("compared ")) as $title
    | sides("\($title): p50, ms"; "commands"; .cases[] | select(.case == $case) | .latency.p50_ms),
      sides("\($title): calls a second"; "commands"; .cases[] | select(.case == $case) | .calls_per_s)),
  sides("plain SETs a second on one connection, 16 at a time"; "pipelines"; .set_16),
  sides("the same, 128 at a time"; "pipelines"; .set_128),
  sides("plain DELs likewise"; "pipelines"; .del_128),
  sides("bulk load, rows a second"; "commands"; .bulk_rows_per_s),
  "", "| cost of causality | token kept | token dropped | ratio |", "| --- | --- | --- | --- |",
  tokens("peak, operations a second"; "-peak"; .ops_per_s),
  tokens("operations per server CPU-second at peak"; "-peak"; .ops_per_server_cpu_s),
  tokens("booking p99, ms"; ""; p99),
  "",
  ($runs | group_by(.name)[]
    | {name: .[0].name, wrong: (map(if .setup.drop_token then 0 else .wrong_answers end) | add), aborted: (map(.aborted_bookings) | add), shed: (map(.shed_bookings) | add)}
    | select(.wrong + .aborted + .shed > 0)
    | "\(.name): \(.wrong) wrong answers, \(.aborted) bookings aborted, \(.shed) shed by the generator")
