package io.flotilla.node.append;

import io.flotilla.common.log.LogService;

/** Marks a forwarded append, which waits for its outcome also after a loss of the leadership. */
public interface ForwardedAppendCallback extends LogService.AppendCallback {}
