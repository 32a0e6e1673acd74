# A resume accepts a changed input file whose name reads as a number

**Found by** a model tester of the clients. A `get_string` parameter named the file `175060.03000`, as a shot and a
time. After that file was changed, a resume exited with 0, and so continued the run with other data. With the name
`g175060.03000` it is refused.

**Cause.** The configuration has only strings. `is_file_parameter` guesses from the text which of them came from
`get_string`, and skips all that read as a number or a boolean.

**Fix.** `get_string` declares its key as text, and the guess remains only for other entries of the configuration. A
resume checks every file that the first start has recorded. It costs nothing.

**Test.** `test_resume_refuses_a_changed_file_whatever_its_name_is`.
