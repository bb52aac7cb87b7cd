# B109: the documents contradicted the product (partly open)

Found by an independent tester (a model), who compared the manual of 0.4.0 with that of 0.3.0 and with the known bugs.

**Done.** The README's known issues now name every open wrong answer and kind of loss. The guarantees point to the open bugs from their first sentence.
The exceptions for a refused large `add` and for a source without its placement file are gone with their bugs.

**Open.** The promises and bounds of 0.3.0 that the manual dropped have not been compared one by one. Each must return, or the changelog must announce its end.
The changelog of 0.4.0 also still says that evacuations and bulk loads lose nothing, which held only with the fixes of 0.5.0.
