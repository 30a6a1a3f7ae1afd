# An uninstalled locale made different names one file

Found by an independent model tester.

## How it showed

With a `LANG` that is not installed, `put -f`, `cat` and `rm` acted on another file and exited 0.

## Cause

The JVM fell back to ASCII, and replaced every other byte of an argument with U+FFFD.

## Fix

`bin/chainfs` asks `locale` for the effective encoding, and selects `C.UTF-8` if it is ASCII or the locale is missing. A command refuses
arguments whose bytes are invalid in that encoding. A literal U+FFFD is accepted, so merged files can still be renamed.

## The same mistake elsewhere

Names from local directory listings were already checked by `LocalFiles.checkEncoding`.

## Test

`uninstalledLocaleKeepsNamesLiteral` and `undecodableNameIsNotTakenForTheReplacementCharacter` of `ShellEnvironmentIT` failed without the
fix.

## Cost

One more short process per command.

## After an independent model tester's attempt

The check of listed names was wrong: it accepted an undecodable name if a sibling had U+FFFD at that position. It compares the bytes now;
see `undecodableLocalNameIsNotTakenForItsSibling`.
