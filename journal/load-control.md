# Taking turns

Being measured. [The pager](../docs/internals/pager.md#turns) says how it works.
