# Faults at the peak on sixty machines

- About: 600 nodes at four fifths of their load, through a wiped machine, a cut region, a jump in load and starved machines
- State: open

## The question

Which of these faults aborts a bystander's booking, or gets its calls refused? One machine cannot say. It has room for one region of twenty nodes, and these faults do their harm between regions, through 100 peers for each node.
