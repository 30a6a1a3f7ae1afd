# A second CA's list made revoked certificates valid again

- **Found by** an independent model tester. During a CA rollover, the documented copy of the new CA's `crl.pem` let a revoked user of the old CA read again, and `admin reload` exited 0.
- **Cause.** Each CA writes only its own list, and a reload accepted that a trusted CA had lost its list.
- **Fix.** A reload refuses such a file and says to concatenate the lists. Until then, the revocations of both files apply.
- **Rejected.** Requiring a list of every CA would also protect a start, but a CA that has revoked nothing has none, so running rollovers could not restart. A process that starts on the wrong file, after the refusal or without a reload, has no evidence of the other list.
- **Test.** `RevocationIT.listOfASecondAuthorityDoesNotReplaceTheFirst` failed without the fix.
- **Cost.** None.
