# A kernel that writes the payload got uninitialized outputs

**Found by** a model tester of the core, while checking the fix of mesh-3. A charge deposit committed a mass of -1.4e305.

**Cause.** That fix moved the clearing of outputs into the function that a speculative run repeats. A kernel with
`writes_payload` runs only once, and did not go through that function. No release had the bug.

**Fix.** It does now. The check mode's repetitions, the only other caller of the kernel, fill their outputs themselves.

**Test.** `KernelInput.AKernelThatWritesThePayloadGetsZeroedOutputs` fails without the fix. The tester's script passes.
