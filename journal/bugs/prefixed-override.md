# `--set chainfs.KEY` lost to the file's `KEY`

Found by an independent model tester.

## How it showed

`rm` ran in the cluster of the configuration file.

## Cause

The prefix was removed after the sources were merged, so the order of keys decided.

## Fix

Each source loses its prefixes before the merge. Two different values for one key within a source are refused.

## The same mistake elsewhere

The connectors and the gateway pass one map to the same method. Servers accept no prefix.

## Test

`ShellEnvironmentIT.prefixedOptionOverridesTheConfigurationFile` and `ClientSettingsTest.conflictingSpellingsOfAKeyAreRefused` failed
without the fix.

## Cost

A configuration with both spellings and different values must be corrected.
