# A terminal's input never ended within a line

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** `printf abc | splitkernel run --pty -- cat` waited for ever.

**Cause.** The end of the input is typed as Ctrl-D, which within a line only hands that line over.

**Fix.** It is then typed twice.

**Test.** `a_terminals_input_ends_though_its_last_line_does_not`.

**Cost.** None.
