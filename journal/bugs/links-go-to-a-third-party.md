# Links went to a third party's page by default

**Found by** a model as tester. Unless an operator forbade it, the viewer offered a link at Neuroglancer's public site, and the gateway let that site's code read it.

**Cause.** That site was the default of the gateway and of `link`.

**Fix.** The default is none.

**Test.** `test_no_page_is_given_a_link_unless_it_is_named`. It fails on 0.6.0.

**Cost.** An operator who wants that site must name it.
