# A Django save spun for as long as a cut lasted

- About: a save that spun
- State: fixed
- Commit: 593c34ac

**Found by** an independent test of the Node.js and Python clients, by a model.

The session engine writes again until its own region shows the value. Once another region had taken the first write, the rest had that write's token, and so went there too, with no pause and no end. Each write now has a session of its own, tries are spaced, and after the client's timeout the save fails with `TRYAGAIN`. The same holds for a delete.

`test_save_that_never_shows_here_ends` shows it. It costs nothing while writes show at once.
