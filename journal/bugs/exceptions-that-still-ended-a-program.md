# An exception from `done`, or of a foreign type, ended a C++ program

**Found by** a model as tester. A `done` that threw aborted the process. So did an exception that is no `std::exception` from a source or from `place`, though the manual says that it fails only the call.

**Cause.** Nothing caught the first, and the catches for the others named `std::exception`.

**Fix.** One function, `catching`, turns any exception into an `internal` error. It lets the unwinding of an ended thread pass. An exception from `done` is printed on standard error, since no call is left to fail.

**Test.** `Mistakes.AnExceptionOfAnyTypeEndsNoProgram` and `Mistakes.AnExceptionFromDoneIsReportedAndEndsNothing`. Both aborted without the fix.

**Cost.** One more allocation for each `slice_async`. It was not measured.
