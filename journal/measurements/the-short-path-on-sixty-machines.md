# The short path on sixty machines

- About: the main job at full size, in turn with a58caa59 and the bare cluster, and where its time goes
- State: open

## The questions

One machine's stand-in has three copies of a write and steady cores, and has promised too much before. These need all sixty.

1. Where do a typical and a starved machine spend their cores at 4.4 million operations a second?
2. Why does loading 20 million keys take 362 s, when the links would allow 19?
3. Why does a starved machine's generator spend up to 16 times as much on an operation?
4. How near do the short paths for reads and writes come to the bare cluster, for 60 s on 20 million keys, and with each hop on another host?
5. What do a paused machine, a dead one and a hot key then cost bystanders?
