# A user took another's home first

**Found by.** The authors, whose documents had it as a caveat at `fec2033`.

**How it showed.** On a new rack, a user made `/rack/.home` from a login machine, or with `/home` mounted made `/home/NAME` from a job. The others' jobs then had only `/tmp` as a home.

**Cause.** Anybody may make any name in `/rack`, and the folder for a mount was made like `/tmp`. Operators were told to come first.

**Fix.** Only root may give anything the name `.home` in `/rack`, which is checked where the change is made. A folder for homes is made with mode 755.

**Test.** `a_user_who_comes_first_keeps_nobody_from_a_home`.

**Cost.** None.
