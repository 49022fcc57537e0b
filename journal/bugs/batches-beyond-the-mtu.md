# A batch of pages was dropped once the path's MTU had fallen

**Found by.** A review of our assumptions about the kernel, by a model.

**How it showed.** A memory node answers with datagrams of the size that the path allowed when the session began. If the MTU then fell, a single page still arrived, in fragments.
Each answer of several pages failed, and its reader had to wait and ask again.

**Cause.** The kernel never fragments the segments of a `UDP_SEGMENT` call, and refuses one whose segments do not fit. `send` handled `EMSGSIZE`, and `send_batch` did not.

**Fix.** Such a batch is sent one datagram at a time, as it already was for a device without checksums. `EINVAL`, the kernel's other refusal of a segmented call, is treated alike.

**Test.** `a_batch_arrives_though_its_datagrams_exceed_the_paths_mtu`, in a network namespace with an MTU of 1,500.

**Cost.** On such a path, one refused call for each batch.
