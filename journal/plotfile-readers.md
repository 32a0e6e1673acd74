# Plotfiles that every reader reads alike

## The problem

The plotfile format has no specification beyond its readers. Release 0.1 was tested with two of them, yt and VTK 9.1, but
only on small meshes with harmless names in the C locale. An audit found wrong output with exit code 0. Reading the source
of VTK's reader, and trying edited headers on it, found more of the same kind:

| input | result in 0.1 |
|---|---|
| A level of 2.7 GB in one data file | VTK misread 68 of 324 grids: those at offsets from 2^31. yt was right. |
| A German C++ locale, and a domain of 1.125 x 0.5 | The header said `1125 1`. A stream parsed the stored configuration. |
| An empty or repeated name | The readers resolved it differently. |
| The name `B_y` | VTK gave a vector of 3 components: the file's first variable, `B_y`, and the first variable again. |
| The name `amrexvec_u` | VTK called it `u`. |

From the source alone, not tried: VTK parses the time with a stream, which stops at `nan`, and yt decodes the header and
strips Unicode white space from each name.

## Decisions

**Data files** end once they have 1 GiB, so every offset is below that. The format names a file per grid, so no reader needs
more. One file per grid would also work, but 400,000 files a step are hard on a parallel file system. The 2.7 GB case now has
3 files, and VTK reads all 324 grids correctly. CI tests the split with a limit of 200 bytes.

**Empty and repeated names** are refused when the program starts, since only its author knows which field is which, and an
error at the first export would come days later. A stored run cannot be corrected, so the writer numbers repeated names. It
reserves all names first: the fields `u`, `u`, `u_2` become `u`, `u_3`, `u_2`.

**Names such as `B_y`** are natural in a plasma code, so refusing them was out. The options:

| option | yt | VTK |
|---|---|---|
| Leave them. | right | a wrong vector, silently |
| Write `amrexvec_B_y`. | renamed | a vector, but wrong unless all three components exist, which 2D codes lack |
| Append a control character that yt strips and VTK keeps (not tried). | unchanged | right, under a name that nobody can type |
| **Append `_`.** | renamed: an old script gets an error | right |

**The locale.** A search for streams, `strtod`, `printf` and `<cctype>` in the source, and for locale use in CLI11, toml++ and
nlohmann/json, found one more case. CLI11 converts with `strtold` and a stream. Under `de_DE`, 0.1 refused `--cost-scale 0.25`,
and converted a `--wall-time` of 90 minutes to the text `5.400`. Setting the C locale for the whole process would be simplest, but
the application's own code may rely on the locale that it chose. So it is set only while the options are parsed.
`tests/test_locale.py` compiles a real `de_DE` locale, and its kernel fails if that locale was not restored.
