# A bundle of a program with `DT_RPATH` loaded the host's libraries

- **Found by:** a model tester of the operator's tools. After an update of a library in that path, the bundle ran the new one.
- **Cause:** The loader searches the `DT_RPATH` of a program or library before `--library-path`.
- **Fix:** The wrapper names those objects in `--inhibit-rpath`. It appends their directories to `--library-path`, so that `dlopen`
  still finds plugins there. `nudge-bundle` now needs `readelf`.
- **Rejected:** Inhibiting all objects, which also disables `DT_RUNPATH` for `dlopen`.
- **Test:** Both cases of `test_bundled_libraries_precede_an_rpath` fail without the fix.
