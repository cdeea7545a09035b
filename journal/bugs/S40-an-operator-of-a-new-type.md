# S40: the past passed over an operator with an operand of a new type

**Found by** independent testing of the fix of [B252](B252-a-new-extension-closes-the-past.md), which had reopened this part of [S34](S34-more-ways-into-the-past.md).

**How it showed.** A view calls a function whose body is `$1 || 'x'`. A new enum and `|| (varchar, enum)` hide the value today, and a role with only the view's grant read it in the past.

**Cause.** An operator with any operand of a new type was taken to be out of the body's reach. But an untyped literal fits every type.

**Fix.** If the body may have such a literal, an operator is out of reach only when all its operands are new. Applying that to every body would refuse more for nothing.

**Cost.** An extension with operators between its type and `text`, such as `citext`, closes earlier positions of views and policies whose function's body is a string with a literal.

**Test.** `tests/bugs/prepared/past_misses_an_operator_of_a_new_type.sh`, which fails at 3092619.
