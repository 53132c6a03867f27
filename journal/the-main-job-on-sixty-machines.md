# The main job on sixty machines

## The questions

One machine's stand-in has three copies of a write and no slow machine, and it has promised too much before. So these questions need all sixty.

1. What did the new rules and the new structure cost against 6069996, and where does a loaded machine's time go?
2. Do the rules for overload stop a collapse when writes have 18 copies?
3. Do the door and the shorter write path lower the booking's p99, at peak and while a machine fails?
4. How much worse is the p99 when each hop is on another host (`--roam`)?
