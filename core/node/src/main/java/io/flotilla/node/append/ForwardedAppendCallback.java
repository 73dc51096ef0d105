package io.flotilla.node.append;

import io.flotilla.common.log.LogService;

/** Marks a forwarded append, which no later append may overtake. */
public interface ForwardedAppendCallback extends LogService.AppendCallback {}
